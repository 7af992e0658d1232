from eff import *
import glob,os
J=load('runs/2/node28/efforts.gz')[1:3]+[j for f in glob.glob('runs/4/*/efforts.gz') if os.path.getsize(f)>100 for j in load(f)]
def wins(j,turned,n):
    R=[r for r in j if r[1]==turned][8:]; R=R[:len(R)//n*n]
    t=np.array([r[0] for r in R]); E=np.array([r[6] for r in R],float).reshape(-1,n,31,3)
    st=np.array([r[3] for r in R]).reshape(-1,n).sum(1)/(2 if turned else 1)
    w=np.diff(t[::n]); st=st[:-1];E=E[:-1]
    b=E[...,0].sum(1)/1e5/st[:,None]*1e3; c=E[0,:,:,1].sum(0); c/=c.mean()
    return w/st*1e3,b,E[...,2].mean(1)/100,c,st
from scipy.optimize import nnls
W=[]
for j in J:
  P=[]
  for turned in (False,True):
    w,b,th,c,st=wins(j,turned,24)
    X=np.c_[b.max(1),b.mean(1),np.sqrt((np.maximum(th-.07,0)**2).sum(1)),np.ones(len(w))]
    k,res=nnls(X,w); print(turned,len(w),'wall %.2f'%w.mean(),'max,mean,theft,1:',k.round(2),'parts',(k*X.mean(0)).round(2),'R2 %.2f'%(1-res**2/w.var()/len(w)))
    P.append((b/c,th,st,c))
  lf=np.log(P[0][0].mean(0)); lr=np.log(P[1][0].mean(0)); print('   sd fwd %.3f rev %.3f slope %.2f resid %.3f'%(lf.std(),lr.std(),np.polyfit(lf,lr,1)[0],(lr-np.polyval(np.polyfit(lf,lr,1),lf)).std()))
  W.append(P)
def run(mem,alpha):
  out=[]
  for (pf,tf,sf,c),(pr,tr,sr,_) in W:
    est=np.zeros(31);S=[]
    for k,p in enumerate(pf):
        s=np.exp(-alpha*est); S.append(s/s.mean()); l=np.log(p); l-=l.mean(); est+=(l-est)*max(1/(k+1),1/mem)
    S=np.array(S); idx=((1-np.arange(len(pr))/len(pr))*(len(S)-1)).round().astype(int)
    out.append(((pf*S).max(1).mean()/pf.mean(),(pr*S[idx]).max(1).mean()/pr.mean()))
  return np.array(out)
for mem in (2,8,1000):
  for a in (0,.3,.5,.7,1):
    o=run(mem,a); print(mem,a,o[:,0].round(2),o[:,1].round(2),'all %.3f'%(o@[.3,.7]).mean())
