from load import *
import sys, itertools
def d(a,ax):  # next order, with start-up
    return a
def orders(a,ax,n,period=None):
    out=[a]
    for k in range(1,n+1):
        p=np.moveaxis(out[-1],ax,0); q=p.copy(); q[1:]=p[1:]-p[:-1]
        idx=np.arange(len(p))%(period or 10**9)<k
        q[idx]=p[idx]; out.append(np.moveaxis(q,0,ax))
    return out
def study(series,name):
    a=np.array(series[::-1]); 
    if a.shape[1]<a.shape[2]: a=a.transpose(0,2,1,3); name+=' T'
    a=a[:,:min(160,a.shape[1]//16*16),:a.shape[2]//8*8 or None]
    if a.shape[1]==0: return
    ulp=np.spacing(np.abs(a[0])); W=min(8,a.shape[2])
    def cost(m,h): 
        b=np.log2(1+2*np.abs(m)/ulp).clip(0,62)+1.3
        return b.reshape(-1,h,b.shape[1]//W,W,b.shape[2]).mean((1,3,4))
    ts=[];c=a
    for t in range(min(9,len(a))): ts.append(c[0]); c=c[:-1]-c[1:]
    res={}
    for mode,per in(('long',None),('p16',16)):
      for t,mt in enumerate(ts):
        for y,my in enumerate(orders(mt,0,8,per)):
          for z,mz in enumerate(orders(my,2,min(4,a.shape[3]-1))):
            for x,mx in enumerate(orders(mz,1,3,8)): res[mode,t,y,z,x]=cost(mx,16)
    def best(f):
        ks=[k for k in res if f(*k)]; c=np.array([res[k] for k in ks]); return '%.2f%s'%(c.min(0).mean()/8,''.join(map(str,ks[c.mean((1,2)).argmin()][1:])).join('()'))
    print(name,'old',best(lambda m,t,y,z,x:y==0 and x==0),'| long:',*[f't{T} '+best(lambda m,t,y,z,x:m=='long' and t<=T and x==0) for T in(0,2,4,8)],'| +x',*[best(lambda m,t,y,z,x:m=='long' and t<=T) for T in (0,8)],'| p16',*[best(lambda m,t,y,z,x:m=='p16' and t<=T and x==0) for T in(0,4,8)],flush=True)
rev=int(sys.argv[1]); lo=int(sys.argv[2])
for b in map(int,sys.argv[3:]):
    S=load(b); G=collections.defaultdict(list)
    for k in sorted(S):
        if k[0]==rev and lo<=k[2]<lo+40: G[k[1],k[3],k[4],S[k][0].shape].append(S[k][0])
    for k,v in G.items():
        if k[2]>1 and max(k[3][:2])>100 and len(v)>5: study(v,f'{b} {k}')
