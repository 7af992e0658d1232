import pickle,os,numpy as np,warnings; warnings.simplefilter('ignore')
np.set_printoptions(linewidth=230,precision=2,suppress=True)
J=pickle.load(open(os.environ['TMPDIR']+'/J.pk','rb'))
def nnls(X,y):
    k=np.zeros(X.shape[1])
    for _ in range(3000):
        for i in range(len(k)): k[i]=max(0,k[i]+X[:,i]@(y-X@k)/max(X[:,i]@X[:,i],1e-9))
    return k
W={}
for k in ('2.node28.0','2.node28.1','2.node28.2','4.node13.0','4.node13.1','7.node14.0','9.node21.0'):
  Q=[]
  for p,beta,n in zip(J[k],(.75,.92),(12,12)):
    m=len(p['t'])//n*n; E=p['E'][:m].reshape(-1,n,31,3); st=p['st'][:m].reshape(-1,n).sum(1)
    b=E[...,0].sum(1)/1e2/st[:,None]; c=E[...,1].sum(1)/st[:,None]; th=E[...,2].mean(1)/100; ok=(E[...,1]>0).all(1)
    c/=c.mean(); lp=np.where(ok,np.log(b)-beta*np.log(c),np.nan)
    for i in range(31):
        g=~np.isnan(lp[:,i]); lp[:,i]=np.interp(np.arange(len(g)),np.where(g)[0],lp[g,i]) if g.any() else np.nanmean(lp)+.3
    w=np.diff(p['t'][:m:n])/st[:-1]*1e3
    mv=(np.diff(p['div'][:m],prepend=p['div'][0])!=0).reshape(-1,n).sum(1)/st*1e3
    X=np.c_[b.max(1),np.sqrt((np.maximum(th-.07,0)**2*(c>0)).sum(1)),mv,np.ones(len(b))][:-1]
    sm=lambda a:a[:len(a)//3*3].reshape(-1,3,*a.shape[1:]).mean(1)
    co=nnls(sm(X),sm(w)); print(k,'wall %.2f'%w.mean(),'max,theft,s a move,1',co,'parts',co*X.mean(0),'recorded max/mean %.2f'%(b.max(1).mean()/b.mean()))
    Q.append(lp)
  W[k]=Q
def run(lead,lag,mem,bias):
  out=[]
  for f,r in W.values():
    est=np.zeros(31);S=[]
    for k,l in enumerate(f):
        e=est-np.median(est); s=np.exp(-np.where(e>0,lag,lead)*e); s/=s.mean(); S.append(s)
        l=l-bias*np.log(s); est+=(l-l.mean()-est)*max(1/(k+1),1/mem)
    S=np.array(S); idx=((1-np.arange(len(r))/len(r))*(len(S)-1)).round().astype(int)
    a=np.exp(f)*S**.75; b=np.exp(r)*S[idx]**.92
    out.append((a.max(1).mean()/np.exp(f).mean(),b.max(1).mean()/np.exp(r).mean()))
  return np.array(out)
print('fixed',run(0,0,9,0)[:,1],run(0,0,9,0).mean(0))
for bias in (.25,0):
 for mem in (12,1000):
  print('bias',bias,'mem',mem)
  for lead in (0,.2,.4,.7,1): print(' lead',lead,*['%.3f/%.3f'%tuple(run(lead,lag,mem,bias).mean(0)) for lag in (.4,.6,.8,1)])
print(run(.4,1,12,.25)[:,1],run(.4,.6,1000,.25)[:,1])
