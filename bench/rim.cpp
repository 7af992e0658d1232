// A model of lanes and patches on recorded cores and links. sim NAME=VALUE...
#include <bits/stdc++.h>
using namespace std;
map<string,double> P; mt19937 rng;
struct Job{int kind,b; double pos,end,cost,ready=-1,arrive=0; int grain=0,peer=0,bytes=0; bool taken=0,ended=0; vector<pair<Job*,int>> waits; Job*to=0; int x0=0,x1=0,y0=0,y1=0,outer=0;
 double done(){return ended?1e9:kind==0?floor(pos):y0;} double limit(){double l=end;for(auto[o,g]:waits)l=min(l,o->done()-g);return l;}};
struct Pipe{double free=0,frozen=0,thawed=0; double pass(double t,int n){while(thawed<=t){frozen=thawed+exponential_distribution<>(.08)(rng);thawed=frozen+min(100.,lognormal_distribution<>(log(1.4),P["tail"])(rng));}return free=max(free,t>=frozen?thawed:t)+n/P["rate"]/1e3;}};
struct M{int y0,y1,x0,x1; vector<vector<Job*>> B; int ended=0; Job*run[8]={}; double pause[8]={},busy=0; Pipe out,in;};
int main(int c,char**v){P={{"rev",0},{"work",1},{"ample",220},{"narrow",9},{"small",99},{"grain",0},{"patch",16},{"tail",.9},{"rate",250},{"steps",0},{"surplus",8},{"cut",.06},{"span",.06},{"seeds",3},{"fused",0},{"window",8},{"newest",0},{"rim",0},{"first",0}};
 for(int i=1;i<c;i++){string s=v[i];P.at(s.substr(0,s.find('=')))=atof(s.substr(s.find('=')+1).c_str());}
 vector<float> sp(32*8*19500); fread(sp.data(),4,sp.size(),fopen("speeds","rb")); double sum=0,bs=0; int rev=P["rev"],steps=P["steps"]?P["steps"]:rev?6:16,f=P["fused"]?P["fused"]:rev?2:4,S=steps/f,su=rev?0:P["surplus"],H=steps+su+rev,N=(rev?540:1440)/steps,small=P["small"],W=rev?24:P["window"],lead=rev?f+2:f,per=90/steps; double span=P["span"]; bool newest=P["newest"];
 vector<double> scale(32,1); double mx=0; for(int seed=-1;seed<P["seeds"];seed++){rng.seed(seed+1); vector<M> ms; ifstream in("boxes"); for(M m;in>>m.y0>>m.y1>>m.x0>>m.x1;)ms.push_back(m); int n=ms.size(); vector<vector<Job*>> last(n),now(n),got(n);
  for(auto&m:ms)m.B.resize(N);
  for(int b=0;b<N;b++){ for(auto&g:got)g.clear();
   if(b)for(int i=0;i<n;i++)for(int j=0;j<n;j++)if(i!=j){M&a=ms[i],&r=ms[j];int y0=max(a.y0,r.y0-H),y1=min(a.y1,r.y1+H),x0=max(a.x0,r.x0-H),x1=min(a.x1,r.x1+H); if(y0>=y1||x0>=x1)continue;
    int ny=ceil((y1-y0)/P["patch"]),nx=ceil((x1-x0)/64.); for(int p=0;p<ny;p++)for(int q=0;q<nx;q++){int Y0=y0+(y1-y0)*p/ny,Y1=y0+(y1-y0)*(p+1)/ny,X0=x0+(x1-x0)*q/nx,X1=x0+(x1-x0)*(q+1)/nx;
     int e=49*((Y1-Y0)*(X1-X0)-max(0,min(Y1,r.y1+su)-max(Y0,r.y0-su))*max(0,min(X1,r.x1+su)-max(X0,r.x0-su))); if(!e)continue;
     Job*s=new Job{1,b,0,1,.08+e*7e-6},*g=new Job{2,b,0,1,.02+e*5e-6}; s->to=g;s->peer=j;s->bytes=e*(rev?4.8:2.3);s->y0=g->y0=Y0;g->x0=X0;g->x1=X1;g->y1=Y1;g->arrive=1e18;
     for(Job*l:last[i])if(l->x0<X1&&X0<l->x1&&l->y0<Y1&&Y0<l->y1)s->waits.push_back({l,Y1-1}); a.B[b].push_back(s);r.B[b].push_back(g);got[j].push_back(g);}}
   for(int i=0;i<n;i++){M&m=ms[i];int rows=m.y1-m.y0+2*su,w=(m.x1-m.x0+2*su)/8,K=max(2,min((int)round(2*P["ample"]/rows),int(w/P["narrow"])));
    for(int s=0;s<S;s++){int e=su+steps-f*(s+1)+f/2;now[i].clear(); vector<array<int,5>> T; int rim=P["rim"],X0=m.x0-e,X1=m.x1+e,Y0=m.y0-e,Y1=m.y1+e,a=X0,z=X1,top=Y0,KK=K;
      if(rim&&m.x1-m.x0>=88){ if(m.x0)a=m.x0+8*s; if(m.x1<800)z=m.x1-8*s; KK=max(1,K+1-(rim>>2)-1);} if(rim&2&&m.y0)top=m.y0-4+5*s;
      if(a>X0)T.push_back({Y0,Y1,X0,a,1}); if(z<X1)T.push_back({Y0,Y1,z,X1,1});
      for(int k=0;k<KK;k++){int p=a+(z-a)*k/KK,q=a+(z-a)*(k+1)/KK; if(top>Y0)T.push_back({Y0,top,p,q,1}); T.push_back({top,Y1,p,q,0});}
      for(auto[y0,y1,x0,x1,outer]:T){
      Job*l=new Job{0,b,double(y0),double(y1),P["work"]*f*(x1-x0+8)*(y1-y0+4.)/(y1-y0)*1.67e-4}; l->grain=max(2,(m.y1-m.y0+48)*2/24-lead); l->x0=x0;l->x1=x1;l->y0=y0;l->y1=y1;l->outer=outer;
      auto meets=[&](Job*o){return o->x0<x1+f&&x0-f<o->x1&&o->y0<y1+f&&y0-f<o->y1;};
      for(Job*o:last[i])if(meets(o))l->waits.push_back({o,lead});
      if(!s)for(Job*o:got[i])if(meets(o)&&(outer||!rim||!(rim&2)||top==Y0||a==X0||o->y0>=m.y1))l->waits.push_back({o,lead});
      now[i].push_back(l);m.B[b].push_back(l);} last[i]=now[i];}
    if(rev){double e=P["surplus"]+P["surplus"],all=P["work"]*steps*1.6e-4*(m.y1-m.y0+2*e)*(m.x1-m.x0+2*e); for(int k=0;k<3;k++){Job*r=new Job{3,b,0,100,all/300}; if(b>2)r->waits.push_back({m.B[b-3][m.B[b-3].size()-4],int(1e8)}); if(b>1)r->waits.push_back({m.B[b-2][m.B[b-2].size()-1-k],int(1e8)}); r->grain=100; m.B[b].push_back(r);}
     if(b%per==0&&b)for(Job*l:m.B[b])if(l->kind==0)for(int k=1;k<4;k++)l->waits.push_back({m.B[b-1][m.B[b-1].size()-k],int(1e8)});}
   }}
  {vector<double> c(n);double mean=0;for(int i=0;i<n;i++){for(auto&B:ms[i].B)for(Job*j:B)c[i]+=(j->end-j->pos)*j->cost; double s=0;for(int k=0;k<8;k++)for(int q=0;q<1000;q++)s+=sp[(i*8+k)*19500+(q+max(seed,0)*3000)%19500];mean+=c[i]/n;c[i]/=s/8000;} for(int i=0;i<n;i++)for(auto&B:ms[i].B)for(Job*j:B)j->cost*=mean/c[i];} if(seed<0)continue;
  double t=0,dt=.05; for(int left=n;left;t+=dt){left=0;for(int i=0;i<n;i++){M&m=ms[i];
    while(m.ended<N&&all_of(m.B[m.ended].begin(),m.B[m.ended].end(),[](Job*j){return j->ended;}))m.ended++; if(m.ended==N)continue; left++;
    static vector<Job*> R;R.clear();int idle=0;for(Job*j:m.run)idle+=!j;
    for(int b=m.ended;b<min(N,m.ended+W);b++){bool any=0; for(Job*j:m.B[b]){any|=j->ended||j->taken||j->kind==0&&j->ready>=0; if(!j->ended&&!j->taken&&j->arrive<=t){int g=j->kind==0&&idle?min(j->grain,small):j->kind%3?1:j->grain; if(j->limit()>=min(j->end,j->pos+g))R.push_back(j),any=1;}} if(!any&&b>m.ended+2)break;}
    auto u=[](Job*j){static int first=P["first"]; return j->kind==0?(j->outer&&first?1:2):j->kind==3?3:0;}; stable_sort(R.begin(),R.end(),[&](Job*a,Job*b){return u(a)!=u(b)?u(a)<u(b):newest&&u(a)==1&&a->b>b->b;}); size_t r=0;
    int o=rng()%8; for(int kk=0;kk<8;kk++){int k=(kk+o)%8;if(!m.run[k]&&r<R.size())m.run[k]=R[r++],m.run[k]->taken=1,m.run[k]->ready=t,m.pause[k]=m.run[k]->kind%3?.03:span;}
    for(int k=0;k<8;k++)if(Job*j=m.run[k]){double d=dt*sp[(i*8+k)*19500+(int(t/2)+seed*3000)%19500];m.busy+=dt; if(m.pause[k]>0){double p=min(d,m.pause[k]);m.pause[k]-=p;d-=p;}
      double l=j->limit(),was=floor(j->pos); j->pos=min(l,j->pos+d/j->cost);
      if(j->pos>=j->end){j->ended=1;m.run[k]=0; if(j->to)j->to->arrive=-(m.out.pass(t,j->bytes)+1.1),j->to->ready=j->bytes; static multimap<double,pair<Job*,int>> dummy; if(j->to){Job*g=j->to;g->arrive=ms[j->peer].in.pass(-g->arrive,j->bytes/8);}}
      else if(j->pos>=l||(r<R.size()&&u(R[r])<u(j)&&floor(j->pos)>was&&++r))j->taken=0,m.run[k]=0;}
  }} sum+=t/N/steps; for(auto&m:ms)bs+=m.busy/8/t/n,mx=max(mx,m.busy/8/t);}
 for(int i=1;i<c;i++)printf("%s ",v[i]); printf("-> %.3f ms a step, busy %.2f max %.2f\n",sum/P["seeds"],bs/P["seeds"],mx);}
